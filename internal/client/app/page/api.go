package page

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"strings"

	"github.com/skip2/go-qrcode"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/client/app/browser"
	"pathfrost.org/pathfrost/internal/client/direct"
	"pathfrost.org/pathfrost/internal/client/doctor"
	"pathfrost.org/pathfrost/internal/client/sharing"
	"pathfrost.org/pathfrost/internal/client/state"
	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// qrModulePixels is the side of one square of the QR code.
const qrModulePixels = 6

// Controller is the program behind the page. Its methods are called concurrently.
type Controller interface {
	// GetClient returns nil until there is a link.
	GetClient() *client.Client
	GetProxyAddress() string
	GetSharing() *sharing.Service
	GetDirectRoutes() *direct.ListFile
	ListLinks() []state.SavedLink
	// UseLink connects with a valid link of any operator, also if it cannot be saved.
	UseLink(link *directory.Link) error
	// IsLinkUnsaved reports whether the last link of UseLink is not on the disk yet.
	IsLinkUnsaved() bool
	// Diagnose writes a report, and returns a *doctor.StageError if the client cannot connect.
	Diagnose(ctx context.Context, report io.Writer) error
	OpenBrowser() error
	// GetBrowserFailure is empty unless the browser has exited with an error since OpenBrowser.
	GetBrowserFailure() string
	// GetLanguage is empty until the user has chosen one.
	GetLanguage() string
	SetLanguage(language string) error
	Quit()
}

// errorResponse has a code that the page translates, and details in English.
type errorResponse struct {
	Code   string `json:"error"`
	Detail string `json:"detail,omitempty"`
}

// statusResponse is ProgramStatus in site/api.js.
type statusResponse struct {
	InstanceID string `json:"instanceID"`
	// State is a client.State, or "noLink".
	State               string              `json:"state"`
	IsOnStandby         bool                `json:"isOnStandby"`
	IsOverTCP           bool                `json:"isOverTCP"`
	DNSSignaling        client.DNSSignaling `json:"dnsSignaling"`
	Problem             client.Problem      `json:"problem"`
	ExpectedWaitSeconds float64             `json:"expectedWaitSeconds"`
	// LinkName is empty until there is a link.
	LinkName        string         `json:"linkName"`
	IsLinkUnsaved   bool           `json:"isLinkUnsaved"`
	RelayCount      int            `json:"relayCount"`
	BytesSent       int64          `json:"bytesSent"`
	BytesReceived   int64          `json:"bytesReceived"`
	ProxyAddress    string         `json:"proxyAddress"`
	BrowserFailure  string         `json:"browserFailure"`
	RevealsTimeZone bool           `json:"revealsTimeZone"`
	Language        string         `json:"language"`
	Sharing         sharing.Status `json:"sharing"`
	// DirectRoutesRevision tells each tab when to load the list again.
	DirectRoutesRevision int64 `json:"directRoutesRevision"`
}

func (s *Server) newAPI() http.Handler {
	routes := http.NewServeMux()
	for pattern, handle := range map[string]func(*http.Request) any{
		"GET /api/status": s.getStatus, "GET /api/links": s.listOtherLinks, "GET /api/share": s.shareLink,
		"POST /api/link": s.setLink, "POST /api/diagnosis": s.runDiagnosis, "POST /api/browser": s.openBrowser, "POST /api/quit": s.quit,
		"POST /api/language": s.setLanguage, "GET " + directRoutesPath: s.getDirectRoutes, "POST " + directRoutesPath: s.setDirectRoutes,
		"POST /api/phones": s.setSharing, "POST /api/phone-password": s.changeSharingPassword, "GET /api/phone-codes": s.getSharingCodes,
	} {
		routes.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			response := handle(request)
			writer.Header().Set("Content-Type", "application/json")
			if _, isError := response.(errorResponse); isError {
				writer.WriteHeader(http.StatusUnprocessableEntity)
			}
			_ = json.NewEncoder(writer).Encode(response)
		})
	}
	return routes
}

func (s *Server) getStatus(*http.Request) any {
	response := statusResponse{
		InstanceID: s.instanceID, State: "noLink", ProxyAddress: s.controller.GetProxyAddress(),
		BrowserFailure: s.controller.GetBrowserFailure(), RevealsTimeZone: browser.RevealsTimeZone(""), Language: s.controller.GetLanguage(),
		Sharing: s.controller.GetSharing().GetStatus(), DirectRoutesRevision: s.controller.GetDirectRoutes().GetRevision(),
	}
	if running := s.controller.GetClient(); running != nil {
		status := running.Status()
		response.State, response.Problem, response.ExpectedWaitSeconds = string(status.State), status.Problem, status.ExpectedWait.Seconds()
		response.LinkName, response.RelayCount = formatLinkName(getLink(running)), status.RelayCount
		response.IsOnStandby, response.IsLinkUnsaved = status.IsOnStandby, s.controller.IsLinkUnsaved()
		response.DNSSignaling, response.IsOverTCP = status.DNSSignaling, status.IsOverTCP
		response.BytesSent, response.BytesReceived = status.BytesSent, status.BytesReceived
	}
	return response
}

// getLink returns nil if running is nil.
func getLink(running *client.Client) (link *directory.Link) {
	if running != nil {
		link, _ = directory.ParseLink(running.Link())
	}
	return link
}

// formatLinkName includes the operator's ID, because operators can share a front.
func formatLinkName(link *directory.Link) string {
	if link == nil {
		return ""
	}
	return link.GetFrontName() + " (" + state.GetOperatorID(link) + ")"
}

// listOtherLinks returns the newest saved link of each operator but the one in use.
func (s *Server) listOtherLinks(*http.Request) any {
	var links []*directory.Link
	current := getLink(s.controller.GetClient())
	for _, saved := range s.controller.ListLinks() {
		if link, err := directory.ParseLink(saved.Link); err == nil && (current == nil || !current.RootKey.Equal(link.RootKey)) {
			links = append(links, link)
		}
	}
	slices.SortFunc(links, func(a, b *directory.Link) int {
		return cmp.Or(slices.Compare(a.RootKey, b.RootKey), cmp.Compare(b.MinVersion, a.MinVersion))
	})
	others := []map[string]string{}
	for _, link := range slices.CompactFunc(links, func(a, b *directory.Link) bool { return a.RootKey.Equal(b.RootKey) }) {
		others = append(others, map[string]string{"name": formatLinkName(link), "link": link.String()})
	}
	return others
}

type linkParameters struct {
	Link        string
	IsConfirmed bool
}

func (s *Server) setLink(request *http.Request) any {
	var parameters linkParameters
	if err := json.NewDecoder(request.Body).Decode(&parameters); err != nil {
		if _, isTooLong := errors.AsType[*http.MaxBytesError](err); isTooLong {
			return errorResponse{Code: "textTooLong"}
		}
		return errorResponse{"failed", err.Error()}
	}
	links, err := directory.ParseLinks(parameters.Link)
	// A message can have the link that no longer works before its replacement.
	current := getLink(s.controller.GetClient())
	links = slices.DeleteFunc(links, func(link *directory.Link) bool {
		return current != nil && current.RootKey.Equal(link.RootKey) && link.MinVersion <= current.MinVersion
	})
	if len(links) == 0 {
		return describeUnusableText(err)
	}
	link := links[0]
	switch {
	case current == nil:
	case parameters.IsConfirmed:
	case current.RootKey.Equal(link.RootKey):
		return errorResponse{Code: "confirmNewerLink"}
	default:
		return errorResponse{Code: "confirmOtherOperator"}
	}
	if err := s.controller.UseLink(link); err != nil {
		return errorResponse{"failed", err.Error()}
	}
	return map[string]any{"isLinkUnsaved": s.controller.IsLinkUnsaved(), "linkName": formatLinkName(getLink(s.controller.GetClient()))}
}

// describeUnusableText says why pasted text has no new link. parseErr is the error of directory.ParseLinks.
func describeUnusableText(parseErr error) errorResponse {
	if parseErr == nil {
		return errorResponse{Code: "knownLink"}
	}
	if code := state.GetLinkErrorCode(parseErr); code != "" {
		return errorResponse{Code: code}
	}
	return errorResponse{"failed", parseErr.Error()}
}

func (s *Server) shareLink(*http.Request) any {
	link := getLink(s.controller.GetClient())
	if link == nil {
		return errorResponse{"failed", client.ErrNoLink.Error()}
	}
	// Upper case fits the QR code's denser alphanumeric mode. A link that is too long
	// for any code is still shown as text.
	image, _ := qrcode.Encode(strings.ToUpper(link.String()), qrcode.Low, -qrModulePixels)
	return map[string]any{"link": link.String(), "image": image}
}

func (s *Server) runDiagnosis(request *http.Request) any {
	var report strings.Builder
	err := s.controller.Diagnose(request.Context(), &report)
	if failure, isFailure := errors.AsType[*doctor.StageError](err); isFailure {
		return map[string]any{"report": report.String(), "stage": failure.Stage, "problem": failure.Problem}
	} else if err != nil {
		return errorResponse{"failed", err.Error()}
	}
	return map[string]any{"report": report.String()}
}

func (s *Server) setLanguage(request *http.Request) any {
	var parameters struct{ Language string }
	err := json.NewDecoder(request.Body).Decode(&parameters)
	if err == nil {
		_, err = fs.Stat(site, "site/locales/"+parameters.Language+".js")
	}
	if err == nil {
		err = s.controller.SetLanguage(parameters.Language)
	}
	if err != nil {
		return errorResponse{"failed", err.Error()}
	}
	return struct{}{}
}

func (s *Server) openBrowser(*http.Request) any {
	if err := s.controller.OpenBrowser(); errors.Is(err, browser.ErrNotInstalled) {
		return errorResponse{Code: "noBrowser"}
	} else if err != nil {
		return errorResponse{"failed", err.Error()}
	}
	return struct{}{}
}

func (s *Server) quit(*http.Request) any {
	s.controller.Quit()
	return struct{}{}
}
