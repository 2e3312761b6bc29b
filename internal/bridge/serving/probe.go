package serving

import (
	"fmt"
	"net/http"
	"strings"
)

// AnswerProbe answers a health check, which fails if there is any reason.
func AnswerProbe(w http.ResponseWriter, failure string, reasons []string) {
	if len(reasons) > 0 {
		http.Error(w, failure+"\n"+strings.Join(reasons, "\n"), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}
