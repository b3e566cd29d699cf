package page

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"

	"pathfrost.org/pathfrost/internal/client/direct"
)

const directRoutesPath = "/api/direct-routes"

// directRoutesResponse is DirectRoutes in site/direct-routes.js.
type directRoutesResponse struct {
	Revision int64 `json:"revision"`
	// Text is that of Revision. A POST gets it only with IsChanged.
	Text string `json:"text"`
	// IsInUse is set if Text applies. It is for a GET.
	IsInUse bool `json:"isInUse"`
	// IsChanged means that a POST was refused, because its revision is not the latest.
	IsChanged bool `json:"isChanged"`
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
	snapshot, err := s.controller.GetDirectRoutes().Refresh()
	return s.describeDirectRoutes(snapshot, cmp.Or(err, snapshot.Err))
}

func (s *Server) setDirectRoutes(request *http.Request) any {
	var parameters struct {
		Text     string
		Revision *int64
	}
	if err := json.NewDecoder(request.Body).Decode(&parameters); err != nil {
		return s.describeDirectRoutes(direct.Snapshot{}, err)
	}
	snapshot, err := s.controller.GetDirectRoutes().SaveText(parameters.Text, parameters.Revision)
	if !errors.Is(err, direct.ErrChanged) {
		snapshot.Text = ""
	}
	return s.describeDirectRoutes(snapshot, cmp.Or(err, snapshot.Err))
}

// describeDirectRoutes returns the response to a request that ended with err.
func (s *Server) describeDirectRoutes(snapshot direct.Snapshot, err error) any {
	file := s.controller.GetDirectRoutes()
	response := directRoutesResponse{
		Revision: snapshot.Revision, Text: snapshot.Text, IsInUse: snapshot.IsInUse,
		EntryCount: file.Router.GetList().CountEntries(), FixedEntries: file.FixedEntries,
	}
	_, isTooLong := errors.AsType[*http.MaxBytesError](err)
	switch lineErr, isBadLine := errors.AsType[*direct.LineError](err); {
	case isBadLine:
		response.BadLineNumber = lineErr.LineNumber
	case errors.Is(err, direct.ErrChanged):
		response.IsChanged = true
	case errors.Is(err, direct.ErrNotSaved):
		response.SaveError = err.Error()
	case isTooLong || errors.Is(err, direct.ErrTooLarge):
		return errorResponse{Code: "directRoutesTooLong"}
	case err != nil:
		return errorResponse{"failed", err.Error()}
	}
	return response
}
