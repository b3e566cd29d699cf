package page

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/netip"

	"github.com/skip2/go-qrcode"

	"pathfrost.org/pathfrost/internal/client/sharing"
)

func (s *Server) setSharing(request *http.Request) any {
	var parameters struct {
		IsOn    bool
		Address netip.Addr
	}
	err := json.NewDecoder(request.Body).Decode(&parameters)
	if err == nil && parameters.IsOn {
		err = s.controller.GetSharing().Start(parameters.Address)
	} else if err == nil {
		s.controller.GetSharing().Stop()
	}
	return s.describeSharing(err)
}

func (s *Server) changeSharingPassword(*http.Request) any {
	return s.describeSharing(s.controller.GetSharing().ChangePassword())
}

// describeSharing returns the response to a change that ended with err.
func (s *Server) describeSharing(err error) any {
	switch {
	case errors.Is(err, sharing.ErrNoNetwork):
		return errorResponse{Code: "noPhoneNetwork"}
	case errors.Is(err, sharing.ErrPasswordNotSaved):
		return errorResponse{"phonePasswordUnsaved", err.Error()}
	case err != nil:
		return errorResponse{"failed", err.Error()}
	default:
		return s.controller.GetSharing().GetStatus()
	}
}

// getSharingCodes returns no images while sharing is off.
func (s *Server) getSharingCodes(*http.Request) any {
	status := s.controller.GetSharing().GetStatus()
	keyImage, _ := qrcode.Encode(status.AccessKey, qrcode.Low, -qrModulePixels)
	proxyImage, _ := qrcode.Encode(status.AdmissionURL, qrcode.Low, -qrModulePixels)
	return map[string]any{"accessKey": status.AccessKey, "keyImage": keyImage, "proxyImage": proxyImage}
}
