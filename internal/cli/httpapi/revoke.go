package httpapi

import "net/http"

func (s *Server) revoke(w http.ResponseWriter, r *http.Request) error {
	token, err := readText(w, r)
	if err != nil {
		return err
	}
	revoked, err := s.peer.Revoke(r.Context(), string(token))
	if err == nil {
		writeJSON(w, http.StatusOK, "application/json", revoked)
	}
	return err
}
