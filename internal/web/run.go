package web

import (
	"context"
	"errors"
	"fmt"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/netutil/httpserver"
	"pathfrost.org/pathfrost/internal/telemetry"
)

// maxConnections is one for each of 60,000 volunteers. With a limit, no one prefix can hold them all.
const maxConnections = 60_000

// Config is the configuration of `pathfrost web`.
type Config struct {
	config.Common
	Link                   string               `toml:"link" help:"the deployment's pathfrost:// link"`
	Listen                 string               `toml:"listen" help:"host:port of the page; HTTPS if tls is set, which browsers require except on localhost"`
	TLS                    httpserver.TLSConfig `toml:"tls"`
	Export                 string               `toml:"export" help:"write the page as static files to this directory and exit"`
	ExportExtensions       string               `toml:"export_extensions" help:"write the Chromium and Firefox extensions as archives to this directory and exit"`
	ExtensionVersion       string               `toml:"extension_version" help:"version of the exported extensions, such as 1.0.2; a store needs a higher one for each upload"`
	ExtensionPageHosts     []string             `toml:"extension_page_hosts" help:"host names of your volunteer pages, which then do not relay beside the exported extensions"`
	AllowPrivateCandidates bool                 `toml:"allow_private_candidates" help:"let the page connect to clients at private and loopback addresses; for demos only"`
}

// DefaultConfig serves on loopback.
func DefaultConfig() Config { return Config{Listen: "127.0.0.1:8080"} }

// Validate returns an error that names the invalid key.
func (c Config) Validate() error {
	if c.Link == "" && (c.Export == "" || c.ExportExtensions != "") {
		return errors.New("link: pass the deployment's pathfrost:// link, which `pathfrost init` prints")
	}
	if _, err := directory.ParseLink(c.Link); err != nil && c.Link != "" {
		return fmt.Errorf("link: %w", err)
	}
	if err := c.validateExtensions(); err != nil {
		return err
	}
	if err := config.ValidateHostPort("listen", c.Listen); err != nil {
		return err
	}
	return c.getServerOptions().Validate()
}

func (c Config) validateExtensions() error {
	if c.ExportExtensions == "" {
		return nil
	}
	if !extensionVersionPattern.MatchString(c.ExtensionVersion) {
		return fmt.Errorf("extension_version: %q is not 1 to 4 numbers below 10000 joined by dots, such as 1.0.2", c.ExtensionVersion)
	}
	if len(c.ExtensionPageHosts) == 0 {
		return errors.New("extension_page_hosts: pass the host name of your volunteer page, such as volunteer.example.org, so that it does not relay beside the extension")
	}
	for _, host := range c.ExtensionPageHosts {
		if !pageHostPattern.MatchString(host) {
			return fmt.Errorf("extension_page_hosts: %q is not a host name in lower-case ASCII without a scheme or port, such as volunteer.example.org", host)
		}
	}
	return nil
}

func (c Config) getServerOptions() httpserver.Options {
	if c.TLS.CertificateFile == "" && c.TLS.KeyFile == "" && len(c.TLS.ACMEDomains) == 0 {
		return httpserver.Options{PlainListen: c.Listen, MaxConnections: maxConnections}
	}
	return httpserver.Options{Listen: c.Listen, TLS: c.TLS, StateDirectory: c.StateDirectory, MaxConnections: maxConnections}
}

// Run exports the page or the extensions, or serves the page until ctx ends.
func Run(ctx context.Context, settings Config, roleTelemetry *telemetry.Telemetry) error {
	site, err := NewSite(settings.Link, settings.AllowPrivateCandidates)
	if err != nil {
		return err
	}
	if settings.ExportExtensions != "" {
		if err := ExportExtensions(settings.ExportExtensions, settings.Link, settings.ExtensionVersion, settings.ExtensionPageHosts, settings.AllowPrivateCandidates); err != nil {
			return fmt.Errorf("export_extensions: %w", err)
		}
		roleTelemetry.Logger.Info("exported the extensions; upload each archive to its browser's store", "directory", settings.ExportExtensions)
	}
	if settings.Export != "" {
		if err := site.Export(settings.Export); err != nil {
			return fmt.Errorf("export: %w", err)
		}
		roleTelemetry.Logger.Info("exported the volunteer page; serve it over HTTPS", "file_count", len(site))
		if settings.Link == "" {
			roleTelemetry.Logger.Warn("no link was given: put it in deployment.json before publishing the page")
		}
	}
	if settings.Export != "" || settings.ExportExtensions != "" {
		return nil
	}
	server, err := httpserver.Listen(settings.getServerOptions(), site.NewHandler(), roleTelemetry.Logger)
	if err != nil {
		return err
	}
	server.RegisterMetrics(roleTelemetry.Registry)
	roleTelemetry.AddReadinessCheck(server.CheckCertificates)
	roleTelemetry.SetReady(true)
	return server.Serve(ctx)
}
