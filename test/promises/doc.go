// Package promises checks the promises in docs/reliability.md from outside.
//
// It imports none of the product, and knows it only through its
// documentation and the binaries in bin/. Each scenario starts a network with
// `pathfrost-lab up`, records both ends of every stream while it injects
// faults, and then checks the record. The tests have the build tag "lab".
package promises
