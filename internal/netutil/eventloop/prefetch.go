package eventloop

import (
	"fmt"
	"os"
	"reflect"
	"strconv"
	"strings"
	"sync/atomic"
	"unsafe"
)

//go:noescape
func prefetchLines(lines []uintptr)

var maxLines, _ = strconv.Atoi(os.Getenv("PF_LINES"))
var printed atomic.Int32

// Learn is a prototype: it walks root's objects without their locks.
func Learn(root any, tasks ...*Task) {
	if maxLines == 0 {
		return
	}
	seen := map[uintptr]bool{}
	var lines []uintptr
	shouldPrint := printed.Add(1) == 300
	queue := []reflect.Value{reflect.ValueOf(root)}
	add := func(address, size uintptr, name string) {
		if shouldPrint {
			fmt.Fprintln(os.Stderr, name, size)
		}
		for line, count := address&^63, 0; line < address+size && count < maxLines; line, count = line+64, count+1 {
			lines = append(lines, line)
		}
	}
	for len(queue) > 0 {
		value := queue[0]
		queue = queue[1:]
		switch value.Kind() {
		case reflect.Pointer:
			if value.IsNil() || seen[value.Pointer()] {
				continue
			}
			name, isShared := value.Type().Elem().String(), false
			for _, shared := range strings.Fields("eventloop.Loop carrierIngress channelRouter sessionOwner nodeState Budget tls.Config x509 slog path.Server[ context. time. http. matchEntry relayToken rate. net.TCPAddr tls.Certificate semaphore sharedLimiter sync. forward. SpoolShare tls13 ecdh mlkem") {
				isShared = isShared || strings.Contains(name, shared) && !strings.Contains(name, "ServerChannel")
			}
			if isShared || name == "eventloop.Task" {
				continue
			}
			seen[value.Pointer()] = true
			add(value.Pointer(), value.Type().Elem().Size(), name)
			queue = append(queue, value.Elem())
		case reflect.Interface:
			if !value.IsNil() {
				if inner := value.Elem(); inner.Kind() != reflect.Pointer && inner.Type().Size() > 8 {
					add((*[2]uintptr)(unsafe.Pointer(value.UnsafeAddr()))[1], inner.Type().Size(), inner.Type().String())
					copied := reflect.NewAt(inner.Type(), (*[2]unsafe.Pointer)(unsafe.Pointer(value.UnsafeAddr()))[1]).Elem()
					queue = append(queue, copied)
				} else if inner.Kind() == reflect.Pointer {
					queue = append(queue, inner)
				}
			}
		case reflect.Struct:
			if name := value.Type().String(); name == "poll.pollDesc" {
				add(uintptr(value.Field(0).Uint()), 64, name)
			} else if strings.HasPrefix(name, "atomic.Pointer[") {
				inner := value.Type().Field(0).Type.Elem().Elem()
				queue = append(queue, reflect.NewAt(inner, value.Field(2).UnsafePointer()))
			} else {
				for index := range value.NumField() {
					queue = append(queue, value.Field(index))
				}
			}
		case reflect.Func:
			if value.CanAddr() && !value.IsNil() {
				add(*(*uintptr)(unsafe.Pointer(value.UnsafeAddr())), 8, "func")
			}
		case reflect.Slice:
			if value.Cap() > 0 {
				add(value.Pointer(), min(uintptr(value.Cap())*value.Type().Elem().Size(), 128), value.Type().String())
				if value.Type().Elem().Kind() == reflect.Pointer && !strings.Contains(value.Type().String(), "uint8") {
					for index := range min(value.Len(), 2) {
						queue = append(queue, value.Index(index))
					}
				}
			}
		}
	}
	if shouldPrint {
		fmt.Fprintln(os.Stderr, "LINES", len(lines))
	}
	for _, task := range tasks {
		task.lines.Store(&lines)
	}
}

// Learned lets another task share the lines.
func (t *Task) Learned() bool { return t.lines.Load() != nil }
