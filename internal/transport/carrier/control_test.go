package carrier

import (
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestControlConvergesOverLossAndReordering(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			var (
				client, relay *Control
				mutex         sync.Mutex // guards random and lastSendTime
				random        = rand.New(rand.NewPCG(seed, 0))
				lastSendTime  time.Time
			)
			newSender := func(receiver **Control) func(string) {
				return func(text string) {
					mutex.Lock()
					defer mutex.Unlock()
					lastSendTime = time.Now()
					for range random.IntN(3) {
						time.AfterFunc(time.Duration(random.Int64N(int64(time.Second))), func() {
							if err := (*receiver).HandleText(text); err != nil {
								t.Error(err)
							}
						})
					}
				}
			}
			client, relay = NewControl(newSender(&relay)), NewControl(newSender(&client))
			go func() {
				for lastName := ""; t.Context().Err() == nil; {
					select {
					case request := <-relay.RedialRequests():
						if request.Bridge <= lastName || !request.RequiresSilence || request.AvoidsBridge {
							t.Errorf("seed %d: request %+v follows the one for %q", seed, request, lastName)
						}
						lastName = request.Bridge
						relay.ReportHop(HopState{Generation: 7, Bridge: request.Bridge, Status: HopSilent})
					case <-t.Context().Done():
					}
				}
			}()
			for _, name := range []string{"a", "b", "c", "d"} {
				time.Sleep(300 * time.Millisecond)
				client.RequestRedial(RedialRequest{Bridge: name, RequiresSilence: true})
				if state := <-client.HopStates(); !state.IsRedialing {
					t.Fatalf("seed %d: the state after a request is %+v, expected IsRedialing", seed, state)
				}
			}
			time.Sleep(10 * time.Minute)
			mutex.Lock()
			defer mutex.Unlock()
			if state := <-client.HopStates(); state != (HopState{Generation: 7, Bridge: "d", Status: HopSilent}) || time.Since(lastSendTime) < time.Minute {
				t.Fatalf("seed %d: the state is %+v and the last message is %s old, expected bridge d and silence", seed, state, time.Since(lastSendTime))
			}
		})
	}
}

func TestControlIgnoresUnknownMessagesAndRefusesInvalidOnes(t *testing.T) {
	for text, expected := range map[string]error{
		"later 1 2": nil, "redial 1 0 255 bridge-1 later": nil, "hop 1 0 0 9 0 -": nil,
		"redial": ErrProtocol, "ack -1": ErrProtocol, "hop 4294967296 0 0 0 0 a": ErrProtocol,
	} {
		if err := NewControl(func(string) {}).HandleText(text); !errors.Is(err, expected) {
			t.Errorf("%q: error is %v, expected %v", text, err, expected)
		}
	}
}

func TestControlLimitsMessageRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		control := NewControl(func(string) {})
		for index := range receiveBurst + 1 {
			if err := control.HandleText("later"); (err != nil) != (index == receiveBurst) {
				t.Fatalf("message %d: error is %v", index, err)
			}
		}
	})
}

func FuzzParseControlMessage(f *testing.F) {
	for _, text := range []string{ExitMessage, "ack 1", "redial 2 1 3 bridge-1", "hop 3 2 1 2 1 -", "hop 1 0 0 0 0 a " + formatBackup(newBackupAnswer())} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		number, message, _ := parseControlMessage(text)
		switch message := message.(type) {
		case RedialRequest:
			text = formatRequest(number, message)
		case hopReport:
			text = formatReport(number, message)
			_, _ = parseBackup(message.backup)
			_ = message.Status.String()
		}
		if secondNumber, second, _ := parseControlMessage(text); secondNumber != number || second != message {
			t.Fatalf("message %d %+v became %d %+v", number, message, secondNumber, second)
		}
	})
}

func TestRepeatedReportGetsFewAcknowledgements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		count := 0
		client := NewControl(func(string) { count++ })
		for _, step := range []struct {
			delay         time.Duration
			text          string
			expectedCount int
		}{{0, "hop 1 0 0 0 0 a", 1}, {time.Second, "hop 1 0 0 0 0 a", 1}, {0, "hop 2 0 0 0 0 a", 2}, {maxRepeatInterval, "hop 2 0 0 0 0 a", 3}} {
			time.Sleep(step.delay)
			if err := client.HandleText(step.text); err != nil || count != step.expectedCount {
				t.Fatalf("%+v: %d acknowledgements and the error %v", step, count, err)
			}
		}
	})
}
