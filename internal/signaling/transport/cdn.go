package transport

import "net/http"

// statusOriginError is Cloudflare's status for an origin's connection that ended during a request.
const statusOriginError = 520

const errBotChallenge = safeError("the CDN's bot protection asks for a browser")

// IsBotChallenge reports whether Cloudflare or CloudFront has sent a challenge in place of the origin's response.
func IsBotChallenge(header http.Header) bool {
	return header.Get("Cf-Mitigated") != "" || header.Get("X-Amzn-Waf-Action") != ""
}

// isWorthRepeating reports whether the same front may well answer the next request. A front answers 502
// if one broker node dies with the request, and nginx passes on the 503 of one that starts or stops.
func (e StatusError) isWorthRepeating() bool {
	return e == http.StatusBadGateway || e == http.StatusServiceUnavailable || e == statusOriginError
}
