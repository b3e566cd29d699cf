/** The strings that replace the page's. Every other locale has the same keys, which tsc checks. */
export default {
  introduction: "While this browser is open, it passes on the encrypted traffic of people whose internet is censored.",
  keepOpen: "No tab has to stay open.",
  notSaved: "This browser could not save your choice. Its disk may be full. Check the switch after the next restart.",
  notRemembered: "Storage is blocked, so the switch and the limits may have no effect. To stop sharing, disable the extension.",
  privacy:
    "No. The extension has no access to your files, your tabs or the sites that you visit, and it does not connect anyone to your home network. You cannot read the traffic that you pass on either.",
  risk: "Do not share from a country that censors the internet, or from a network whose rules forbid it. Turn the switch off before you travel to one.",
  states: {
    off: { title: "Off", detail: "Turn on the switch to share. The Pathfrost web page then waits, so you never share twice." },
    broker_unreachable: { title: "Cannot reach Pathfrost", detail: "The service may be down, or a firewall may be in the way. The extension keeps trying." },
    udp_blocked: { title: "Your network blocks direct connections", detail: "A firewall, a VPN or a browser setting blocks WebRTC. The extension checks again regularly." },
    outdated: { title: "This extension needs an update", detail: "Pathfrost now uses a newer version. Update the extension." },
    broker_outdated: { title: "Pathfrost needs an update", detail: "Its servers use an older version than this extension, which keeps trying." },
    prefix_full: { title: "Enough volunteers on your network", detail: "Pathfrost limits how many volunteers it uses from one network. The extension checks again regularly." },
    unsupported: { title: "This browser cannot share", detail: "Sharing needs WebRTC and WebAssembly. Check that the browser's settings allow them." },
    failed: { title: "Could not start", detail: "Part of the extension stopped working. It will try again shortly." },
  },
};
