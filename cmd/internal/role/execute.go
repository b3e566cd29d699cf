package role

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/internal/relay/native"
)

// androidRootDirectories hold the certificate authorities since Android 14, and before it.
const androidRootDirectories = "/apex/com.android.conscrypt/cacerts:/system/etc/security/cacerts"

// NewRelayCommand returns the relay's command under name.
func NewRelayCommand(name string) *cobra.Command {
	return NewCommand(name+" [LINK]", "Volunteer this machine as a relay", native.DefaultConfig(), native.Run)
}

// Execute runs the command line, and exits the process after an error.
func Execute(root *cobra.Command) {
	root.SilenceUsage, root.SilenceErrors = true, true
	root.SetOut(os.Stdout)
	// Go looks there only in a build for Android, which cannot be static.
	if os.Getenv("ANDROID_ROOT") != "" && os.Getenv("SSL_CERT_DIR") == "" {
		_ = os.Setenv("SSL_CERT_DIR", androidRootDirectories)
	}
	// Ctrl-C also ends the reader of a pipeline, and the next log line would end this process in the
	// middle of its graceful stop. Unlike signal.Ignore, this is not inherited by child processes.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	// The first signal cancels the context, which starts a graceful stop. It
	// also restores the default handler, so a second signal ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "pathfrost:", err)
		os.Exit(1)
	}
}
