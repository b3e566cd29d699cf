package queuestatus

import (
	"testing"
	"time"
)

func FuzzMessages(f *testing.F) {
	f.Add(Report{7, 9}.Marshal())
	f.Add(Status{WaiterCount: 1, HorizonCount: 2, HorizonAge: time.Second, AdmissionRate: 0.5, HintRate: 50, DeferredCount: 3, IdleGroups: 4, UnheardCells: 2}.Marshal())
	f.Fuzz(func(t *testing.T, body []byte) {
		if report, isReport := ParseReport(body); isReport {
			if again, _ := ParseReport(report.Marshal()); again != report {
				t.Errorf("got %+v, expected %+v", again, report)
			}
		}
		if status, err := ParseStatus(body); err == nil {
			if again, _ := ParseStatus(status.Marshal()); again != status {
				t.Errorf("got %+v, expected %+v", again, status)
			}
		}
	})
}
