package carrier_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
)

func newConnPair() (client, bridge *carrier.Conn) {
	clientHop, bridgeHop := carriertest.NewPipe()
	return carrier.NewConn(clientHop, carrier.Options{IsClient: true}), carrier.NewConn(bridgeHop, carrier.Options{})
}

func TestReadDeadlineIsRecoverableAndCloseUnblocksRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, bridge := newConnPair()
		buffer := make([]byte, 8)
		_ = client.SetDeadline(time.Now().Add(time.Second))
		if _, err := client.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("error is %v, expected a timeout", err)
		}
		_ = client.SetDeadline(time.Now().Add(time.Hour))
		_, _ = bridge.Write([]byte("data"))
		if count, err := client.Read(buffer); err != nil || string(buffer[:count]) != "data" {
			t.Fatalf("read %q with error %v, expected the data", buffer[:count], err)
		}
		time.AfterFunc(time.Second, func() { _ = client.Close() })
		if _, err := client.Read(buffer); !errors.Is(err, net.ErrClosed) {
			t.Fatalf("error is %v, expected net.ErrClosed", err)
		}
	})
}

func TestWriterStopsAtWindowAndResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, bridge := newConnPair()
		defer client.Close()
		expected := make([]byte, 3*carrier.WindowSize+1)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		_ = bridge.SetWriteDeadline(time.Now().Add(time.Second))
		count, err := bridge.Write(expected)
		if count != carrier.WindowSize || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("wrote %d bytes with error %v, expected one window and a timeout", count, err)
		}
		_ = bridge.SetWriteDeadline(time.Time{})
		go func() {
			_, _ = bridge.Write(expected[count:])
			_ = bridge.Close()
		}()
		if actual, err := io.ReadAll(client); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("read %d bytes with error %v, expected the %d bytes written", len(actual), err, len(expected))
		}
	})
}

func TestWriteDeadlineEndsBlockedHop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hop, _ := carriertest.NewPipe()
		conn := carrier.NewConn(hop, carrier.Options{})
		_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
		var err error
		for err == nil {
			_, err = conn.Write([]byte{1})
		}
		if <-conn.Done(); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("error is %v, expected a timeout", err)
		}
	})
}

func TestProtocolViolationsEndTheConn(t *testing.T) {
	fullMessage := carrier.Message{Type: carrier.TypeData, Payload: make([]byte, carrier.MaxDataSize)}.Marshal()
	for name, messages := range map[string][][]byte{
		"window overrun":    slices.Repeat([][]byte{fullMessage}, carrier.WindowSize/carrier.MaxDataSize+1),
		"unearned credit":   {carrier.Message{Type: carrier.TypeCredit, Credit: 1}.Marshal()},
		"second token":      {carrier.Message{Type: carrier.TypeToken, Payload: []byte{1}}.Marshal()},
		"exit to a bridge":  {carrier.Message{Type: carrier.TypeExit}.Marshal()},
		"empty data":        {{byte(carrier.TypeData)}},
		"padding only":      {{7, 0, 1, 0}},
		"truncated padding": {{7, 0, 9, 0}},
		"unknown type":      {{99}},
	} {
		hop, relay := carriertest.NewPipe()
		conn := carrier.NewConn(hop, carrier.Options{})
		for _, message := range messages {
			_ = relay.WriteMessage(message)
		}
		<-conn.Done()
		if _, err := io.ReadAll(conn); !errors.Is(err, carrier.ErrProtocol) {
			t.Errorf("%s: error is %v, expected ErrProtocol", name, err)
		}
	}
}

func TestFirstMessagesArePadded(t *testing.T) {
	sizes := make(map[int]bool)
	for range 20 {
		hop, relay := carriertest.NewPipe()
		conn := carrier.NewConn(hop, carrier.Options{})
		for index := range 5 {
			_, _ = conn.Write([]byte("hello"))
			encoded, _ := relay.ReadMessage()
			if message, err := carrier.ParseMessage(encoded); err != nil || message.Type != carrier.TypeData || string(message.Payload) != "hello" {
				t.Fatalf("message is %+v with error %v, expected the data", message, err)
			}
			if index == 0 {
				sizes[len(encoded)] = true
			} else if index == 4 && len(encoded) != 6 {
				t.Fatalf("the fifth message has %d bytes, expected no padding", len(encoded))
			}
		}
		_ = conn.Close()
	}
	if len(sizes) < 10 {
		t.Errorf("20 first messages have %d different sizes, expected at least 10", len(sizes))
	}
}

func TestClientReceivesRelayMessages(t *testing.T) {
	hop, relay := carriertest.NewPipe()
	conn := carrier.NewConn(hop, carrier.Options{IsClient: true})
	answer := carriertest.NewDescriptor()
	go func() {
		for _, descriptor := range []*carrier.Descriptor{&answer, nil} {
			encoded, _ := relay.ReadMessage()
			offer, _ := carrier.ParseMessage(encoded)
			_ = relay.WriteMessage(carrier.Message{Type: carrier.TypeExtraAnswer, RequestID: offer.RequestID, Descriptor: descriptor}.Marshal())
		}
		for range 2 {
			_ = relay.WriteMessage(carrier.Message{Type: carrier.TypeExit}.Marshal())
		}
		_, _ = relay.ReadMessage()
		_ = relay.Close()
	}()
	if actual, err := conn.RequestExtraCarrier(t.Context(), carriertest.NewDescriptor()); err != nil || !reflect.DeepEqual(actual, answer) {
		t.Errorf("answer is %+v with error %v, expected %+v", actual, err, answer)
	}
	for _, expected := range []error{carrier.ErrExtraCarrierRefused, io.EOF} {
		if _, err := conn.RequestExtraCarrier(t.Context(), carriertest.NewDescriptor()); !errors.Is(err, expected) {
			t.Errorf("error is %v, expected %v", err, expected)
		}
	}
	<-conn.Exiting()
}

func FuzzParseMessage(f *testing.F) {
	f.Add([]byte{7, 0, 1, 0, 1})
	f.Add(carrier.Message{Type: carrier.TypeCredit, Credit: 1}.Marshal())
	f.Add(carrier.Message{Type: carrier.TypePacingRate, PacingRate: carrier.MinPacingRate}.Marshal())
	f.Add(carrier.Message{Type: carrier.TypeExtraOffer, Descriptor: new(carriertest.NewDescriptor())}.Marshal())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		message, err := carrier.ParseMessage(encoded)
		if err != nil {
			if !errors.Is(err, carrier.ErrProtocol) {
				t.Fatalf("error is %v, expected ErrProtocol", err)
			}
			return
		}
		if again, err := carrier.ParseMessage(message.Marshal()); err != nil || !reflect.DeepEqual(again, message) {
			t.Fatalf("%+v decodes again as %+v with error %v", message, again, err)
		}
	})
}
