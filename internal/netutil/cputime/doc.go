// Package cputime reads the CPU time of a server, by which it tells its own load from a busy host.
package cputime
