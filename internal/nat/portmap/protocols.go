package portmap

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/httpu"
	"github.com/huin/goupnp/soap"
	"github.com/huin/goupnp/ssdp"
	"github.com/jackpal/gateway"
	natpmp "github.com/jackpal/go-nat-pmp"
)

const (
	// gatewayDeviceType is answered by routers of version 2 as well.
	gatewayDeviceType = "urn:schemas-upnp-org:device:InternetGatewayDevice:1"
	searchTimeout     = 2500 * time.Millisecond
	searchCount       = 3
	// actionTimeout allows for a router that reloads its firewall before it responds.
	actionTimeout = 3 * time.Second
	// errorCodeConflict is ConflictInMappingEntry.
	errorCodeConflict = 718
	minDynamicPort    = 49152
	// mappingDescription is what the volunteer sees in the router's table.
	mappingDescription = "Pathfrost relay"
)

// listGatewayMappers returns the protocols for the default gateway, the quickest first.
func listGatewayMappers(local netip.Addr) ([]mapper, error) {
	ip, err := gateway.DiscoverGateway()
	router, _ := netip.AddrFromSlice(ip.To4())
	if err != nil || !isPrivateIPv4(router) {
		return nil, errNoGateway
	}
	return []mapper{natPMP{natpmp.NewClientWithTimeout(ip, requestTimeout)}, &upnp{local: local, router: router}}, nil
}

// natPMP is RFC 6886.
type natPMP struct{ client *natpmp.Client }

func (natPMP) getProtocol() string { return "NAT-PMP" }

func (n natPMP) addMapping(_ context.Context, port uint16, requested lease) (lease, error) {
	result, err := n.client.AddPortMappingWithDuration(strings.ToLower(requested.getTransport()), int(port), int(requested.externalPort), requested.lifetime)
	if err != nil {
		return lease{}, err
	}
	return lease{result.MappedExternalPort, time.Duration(result.PortMappingLifetimeInSeconds) * time.Second, requested.isTCP}, nil
}

func (n natPMP) deleteMapping(ctx context.Context, port uint16, granted lease) error {
	_, err := n.addMapping(ctx, port, lease{isTCP: granted.isTCP})
	return err
}

// upnp is the WANIPConnection or WANPPPConnection service of an Internet Gateway Device.
type upnp struct {
	local, router netip.Addr
	// service is the one that granted the mapping, or nil.
	service *goupnp.Service
}

func (*upnp) getProtocol() string { return "UPnP" }

// addMapping never asks for a permanent mapping, which would outlive a crash.
func (u *upnp) addMapping(ctx context.Context, port uint16, requested lease) (lease, error) {
	services := []*goupnp.Service{u.service}
	if u.service == nil {
		services = u.findServices(ctx)
	}
	for _, service := range services {
		err := u.requestPort(ctx, service, port, requested)
		// A router may keep the port for another device, or for this host's previous address.
		if fault, isFault := errors.AsType[*soap.SOAPFaultError](err); isFault && fault.Detail.UPnPError.Errorcode == errorCodeConflict {
			requested.externalPort = minDynamicPort + rand.N[uint16](math.MaxUint16-minDynamicPort)
			err = u.requestPort(ctx, service, port, requested)
		}
		if err == nil {
			u.service = service
			return requested, nil
		}
	}
	return lease{}, errNoMapping
}

func (u *upnp) requestPort(ctx context.Context, service *goupnp.Service, port uint16, requested lease) error {
	return performAction(ctx, service, "AddPortMapping", &struct {
		NewRemoteHost, NewExternalPort, NewProtocol, NewInternalPort, NewInternalClient, NewEnabled, NewPortMappingDescription, NewLeaseDuration string
	}{
		"", strconv.Itoa(int(requested.externalPort)), requested.getTransport(), strconv.Itoa(int(port)), u.local.String(), "1", mappingDescription,
		strconv.Itoa(int(requested.lifetime.Seconds())),
	})
}

func (u *upnp) deleteMapping(ctx context.Context, _ uint16, granted lease) error {
	return performAction(ctx, u.service, "DeletePortMapping", &struct{ NewRemoteHost, NewExternalPort, NewProtocol string }{"", strconv.Itoa(int(granted.externalPort)), granted.getTransport()})
}

func performAction(ctx context.Context, service *goupnp.Service, action string, arguments any) error {
	ctx, cancel := context.WithTimeout(ctx, actionTimeout)
	defer cancel()
	return service.NewSOAPClient().PerformActionCtx(ctx, service.ServiceType, action, arguments, nil)
}

// findServices follows only URLs on the default gateway, so that no other device of the
// network can direct the relay's HTTP requests.
func (u *upnp) findServices(ctx context.Context) (services []*goupnp.Service) {
	client, err := httpu.NewHTTPUClientAddr(u.local.String())
	if err != nil {
		return nil
	}
	defer client.Close()
	searchContext, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	responses, _ := ssdp.RawSearch(searchContext, client, gatewayDeviceType, searchCount) //nolint:bodyclose // A datagram has no body to close.
	isOnRouter := func(location *url.URL) bool { return location.Hostname() == u.router.String() }
	for _, response := range responses {
		location, err := response.Location()
		if err != nil || !isOnRouter(location) {
			continue
		}
		if root, err := goupnp.DeviceByURLCtx(ctx, location); err == nil {
			root.Device.VisitServices(func(service *goupnp.Service) {
				isConnection := strings.Contains(service.ServiceType, ":WANIPConnection:") || strings.Contains(service.ServiceType, ":WANPPPConnection:")
				if isConnection && isOnRouter(&service.ControlURL.URL) {
					services = append(services, service)
				}
			})
		}
	}
	return services
}
