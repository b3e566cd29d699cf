package page

import (
	"encoding/json"
	"errors"
	"net/http"

	"pathfrost.org/pathfrost/internal/client/direct"
)

const directRoutesPath = "/api/direct-routes"

// directRoutesResponse is DirectRoutes in site/direct-routes.js.
type directRoutesResponse struct {
	// Text is the file's, and is set only for a GET.
	Text string `json:"text"`
	// EntryCount is that of the list in use, which has FixedEntries too.
	EntryCount   int      `json:"entryCount"`
	FixedEntries []string `json:"fixedEntries"`
	// BadLineNumber is 0 if the text is valid.
	BadLineNumber int `json:"badLineNumber"`
	// SaveError is empty unless the list is in use but not saved.
	SaveError string `json:"saveError"`
}

func getMaxBodySize(request *http.Request) int64 {
	if request.URL.Path == directRoutesPath {
		return 2 * direct.MaxListBytes // JSON doubles each line break.
	}
	return maxRequestSize
}

func (s *Server) getDirectRoutes(*http.Request) any {
	text, err := s.controller.GetDirectRoutes().ReadText()
	if err == nil {
		_, err = direct.ParseList(text)
	}
	return s.describeDirectRoutes(text, err)
}

func (s *Server) setDirectRoutes(request *http.Request) any {
	var parameters struct{ Text string }
	err := json.NewDecoder(request.Body).Decode(&parameters)
	if err == nil {
		err = s.controller.GetDirectRoutes().SaveText(parameters.Text)
	}
	return s.describeDirectRoutes("", err)
}

// describeDirectRoutes returns the response to a request that ended with err.
func (s *Server) describeDirectRoutes(text string, err error) any {
	file := s.controller.GetDirectRoutes()
	response := directRoutesResponse{Text: text, EntryCount: file.Router.GetList().CountEntries(), FixedEntries: file.FixedEntries}
	_, isTooLong := errors.AsType[*http.MaxBytesError](err)
	switch lineErr, isBadLine := errors.AsType[*direct.LineError](err); {
	case isBadLine:
		response.BadLineNumber = lineErr.LineNumber
	case errors.Is(err, direct.ErrNotSaved):
		response.SaveError = err.Error()
	case isTooLong || errors.Is(err, direct.ErrTooLarge):
		return errorResponse{Code: "directRoutesTooLong"}
	case err != nil:
		return errorResponse{"failed", err.Error()}
	}
	return response
}
