//go:build js && wasm

package wasm

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"syscall/js"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/relay"
)

const zoneUpdateInterval = 10 * time.Second

// Serve defines startPathfrostRelay, which web/core.d.ts describes, and never returns.
func Serve() {
	js.Global().Set("startPathfrostRelay", js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		handle, err := startRelay(arguments[0])
		if err != nil {
			return js.Global().Get("Error").New(err.Error())
		}
		return handle
	}))
	for range time.Tick(zoneUpdateInterval) {
		updateLocalZone()
	}
}

// updateLocalZone follows daylight saving time and travel. The runtime reads the browser's offset only once.
func updateLocalZone() {
	time.Local = time.FixedZone("Local", -60*js.Global().Get("Date").New().Call("getTimezoneOffset").Int())
}

// startRelay must accept the options of earlier releases: a browser can run their scripts from its cache, and always fetches this core.
func startRelay(options js.Value) (object, error) {
	link, err := directory.ParseLink(options.Get("link").String())
	if err != nil {
		return nil, err
	}
	saved, _ := base64.StdEncoding.DecodeString(options.Get("savedDirectory").String()) // NewStore verifies it.
	store := directory.NewStore(link, saved, func(signed []byte) error {
		options.Call("saveDirectory", base64.StdEncoding.EncodeToString(signed))
		return nil
	})
	browser := newPlatform(store, options.Get("connections"))
	browser.resetConnections = func() bool {
		return options.Get("resetConnections").Truthy() && options.Call("resetConnections").Truthy()
	}
	config := relay.Config{
		Store: store, Transport: browser, Platform: browser,
		Site:                   options.Get("site").String(),
		Limits:                 readLimits(options.Get("limits")),
		Usage:                  readUsage(options.Get("usage")),
		AllowPrivateCandidates: options.Get("allowPrivateCandidates").Truthy(),
		OnChange:               func() { options.Call("onChange") },
	}
	if onEvent := options.Get("onEvent"); onEvent.Truthy() {
		config.OnEvent = func(name string, attributes ...any) {
			fields := object{}
			for index := 0; index+1 < len(attributes); index += 2 {
				fields[attributes[index].(string)] = attributes[index+1]
			}
			onEvent.Invoke(name, fields)
		}
	}
	core, err := relay.New(config)
	if err != nil {
		return nil, err
	}
	go core.Run(context.Background())
	return newHandle(core), nil
}

// newHandle returns the Relay object of core.d.ts. A call from JavaScript returns
// only when every goroutine is blocked, so stop has closed the connections by then.
func newHandle(core *relay.Relay) object {
	handle := object{}
	var functions []js.Func
	define := func(name string, method func(arguments []js.Value) any) {
		function := js.FuncOf(func(_ js.Value, arguments []js.Value) any { return method(arguments) })
		handle[name], functions = function, append(functions, function)
	}
	define("getStatus", func([]js.Value) any { return formatStatus(core.GetStatus()) })
	define("setLimits", func(arguments []js.Value) any {
		_ = core.SetLimits(readLimits(arguments[0])) // Invalid limits leave the old ones in force.
		return nil
	})
	define("handleNetworkChange", func([]js.Value) any {
		core.HandleNetworkChange()
		return nil
	})
	define("stop", func([]js.Value) any {
		core.Close()
		for _, function := range functions {
			function.Release()
		}
		return formatStatus(core.GetStatus())
	})
	return handle
}

// readOptionalInt returns 0 for a missing field.
func readOptionalInt(source js.Value, name string) int {
	if value := source.Get(name); value.Truthy() {
		return value.Int()
	}
	return 0
}

func readLimits(limits js.Value) relay.Limits {
	return relay.Limits{
		Capacity:      limits.Get("capacity").Int(),
		BitsPerSecond: int64(limits.Get("bitsPerSecond").Float()),
		DailyBytes:    int64(limits.Get("dailyBytes").Float()),
		Hours:         relay.Hours{Start: readOptionalInt(limits, "startHour"), End: readOptionalInt(limits, "endHour")},
	}
}

func readUsage(saved js.Value) relay.Usage {
	usage := relay.Usage{Day: saved.Get("day").Int(), ReturnDay: readOptionalInt(saved, "returnDay"), Bytes: int64(saved.Get("bytes").Float())}
	// A missing or truncated value leaves Guesses empty.
	guesses, _ := base64.StdEncoding.DecodeString(saved.Get("guesses").String())
	if len(guesses) >= 8+2*len(usage.Guesses.Counts) {
		usage.Guesses.Minute = int64(binary.BigEndian.Uint64(guesses))
		for index := range usage.Guesses.Counts {
			usage.Guesses.Counts[index] = binary.BigEndian.Uint16(guesses[8+2*index:])
		}
	}
	return usage
}

func formatUsage(usage relay.Usage) object {
	// binary.Append would add its reflection code to every volunteer's download.
	guesses := binary.BigEndian.AppendUint64(nil, uint64(usage.Guesses.Minute))
	for _, count := range usage.Guesses.Counts {
		guesses = binary.BigEndian.AppendUint16(guesses, count)
	}
	return object{"day": usage.Day, "returnDay": usage.ReturnDay, "bytes": usage.Bytes, "guesses": base64.StdEncoding.EncodeToString(guesses)}
}

func formatStatus(status relay.Status) object {
	return object{
		"state": string(status.State), "natClass": status.NATClass.String(),
		"clientCount": status.ClientCount, "servedCount": status.ServedCount, "relayedBytes": status.RelayedBytes,
		"usage": formatUsage(status.Usage),
	}
}
