package page

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/skip2/go-qrcode"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/client/app/browser"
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
	ListLinks() []state.SavedLink
	// UseLink connects with a valid link of any operator.
	UseLink(link *directory.Link) error
	// Diagnose writes a report, and returns an error if the client cannot connect.
	Diagnose(ctx context.Context, report io.Writer) error
	OpenBrowser() error
	Quit()
}

// errorResponse has a code that the page translates, and details in English.
type errorResponse struct {
	Code   string `json:"error"`
	Detail string `json:"detail,omitempty"`
}

type statusResponse struct {
	InstanceID string `json:"instanceID"`
	// State is a client.State, or "noLink".
	State         string `json:"state"`
	FailedStage   string `json:"failedStage"`
	IsUDPBlocked  bool   `json:"isUDPBlocked"`
	Message       string `json:"message"`
	RelayCount    int    `json:"relayCount"`
	BytesSent     int64  `json:"bytesSent"`
	BytesReceived int64  `json:"bytesReceived"`
	ProxyAddress  string `json:"proxyAddress"`
}

func (s *Server) newAPI() http.Handler {
	routes := http.NewServeMux()
	for pattern, handle := range map[string]func(*http.Request) any{
		"GET /api/status": s.getStatus, "GET /api/links": s.listOtherLinks, "GET /api/share": s.shareLink,
		"POST /api/link": s.setLink, "POST /api/diagnosis": s.runDiagnosis, "POST /api/browser": s.openBrowser, "POST /api/quit": s.quit,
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
	response := statusResponse{InstanceID: s.instanceID, State: "noLink", ProxyAddress: s.controller.GetProxyAddress()}
	if running := s.controller.GetClient(); running != nil {
		status := running.Status()
		response.State, response.FailedStage, response.IsUDPBlocked = string(status.State), string(status.FailedStage), status.IsUDPBlocked
		response.Message, response.RelayCount = status.Message, status.RelayCount
		response.BytesSent, response.BytesReceived = status.BytesSent, status.BytesReceived
	}
	return response
}

// getCurrentLink returns nil until there is a link.
func (s *Server) getCurrentLink() (link *directory.Link) {
	if running := s.controller.GetClient(); running != nil {
		link, _ = directory.ParseLink(running.Link())
	}
	return link
}

func (s *Server) listOtherLinks(*http.Request) any {
	others, current := []map[string]string{}, s.getCurrentLink()
	for _, saved := range s.controller.ListLinks() {
		if link, err := directory.ParseLink(saved.Link); err == nil && (current == nil || !current.RootKey.Equal(link.RootKey)) {
			others = append(others, map[string]string{"name": saved.FrontName, "link": saved.Link})
		}
	}
	return others
}

func (s *Server) setLink(request *http.Request) any {
	var parameters struct {
		Link        string
		IsConfirmed bool
	}
	if err := json.NewDecoder(request.Body).Decode(&parameters); err != nil {
		return errorResponse{"invalidLink", err.Error()}
	}
	link, err := directory.ParseLink(parameters.Link)
	switch current := s.getCurrentLink(); {
	case errors.Is(err, directory.ErrIncompleteLink):
		return errorResponse{Code: "incompleteLink"}
	case err != nil:
		return errorResponse{"invalidLink", err.Error()}
	case current == nil:
	case current.RootKey.Equal(link.RootKey) && link.MinVersion <= current.MinVersion:
		return errorResponse{Code: "knownLink"}
	case parameters.IsConfirmed:
	case current.RootKey.Equal(link.RootKey):
		return errorResponse{Code: "confirmNewerLink"}
	default:
		return errorResponse{Code: "confirmOtherOperator"}
	}
	if err := s.controller.UseLink(link); err != nil {
		return errorResponse{"failed", err.Error()}
	}
	return struct{}{}
}

func (s *Server) shareLink(*http.Request) any {
	link := s.getCurrentLink()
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
	if err != nil && report.Len() == 0 {
		return errorResponse{"failed", err.Error()}
	}
	return map[string]any{"isWorking": err == nil, "report": report.String()}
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
