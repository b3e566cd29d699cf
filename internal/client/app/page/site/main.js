import en from "./locales/en.js";
import fa from "./locales/fa.js";
import ru from "./locales/ru.js";

const locales = { en, fa, ru };
const pollMilliseconds = 1000;
const chartSeconds = 60;
// minChartRate, in bytes per second, keeps keepalives from filling the chart.
const minChartRate = 20_000;
const explanationByStage = {
  front: "failureFront", broker: "failureBroker", STUN: "failureNetwork",
  "hole punching": "failureRelay", "relay handshake": "failureRelay", bridge: "failureRelay",
};

const getElement = id => document.getElementById(id);

// The secret leaves the address bar, where a screenshot would show it, and survives a reload.
if (location.hash) {
  sessionStorage.setItem("secret", location.hash.slice(1));
  history.replaceState(null, "", "/");
}
addEventListener("hashchange", () => location.reload());

let language = [sessionStorage.getItem("language"), ...navigator.languages.map(tag => tag.split("-")[0]), "en"].find(tag => Object.hasOwn(locales, tag));
let status = null;
let samples = [];
// results holds the last outcome of each button, so that it can be shown in another language.
const results = {};

// callAPI resolves to the response's JSON, which has the key "error" after a failure.
async function callAPI(method, name, parameters) {
  try {
    const response = await fetch(`/api/${name}`, {
      method, body: JSON.stringify(parameters), headers: { Authorization: `Bearer ${sessionStorage.getItem("secret")}` },
    });
    return response.status === 401 ? { error: "unauthorized" } : await response.json();
  } catch {
    return { error: "stopped" };
  }
}

// setText leaves equal text alone, so that a screen reader announces only changes.
function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

function formatNumber(value, maximumFractionDigits) {
  return new Intl.NumberFormat(language, { maximumFractionDigits }).format(value);
}

function formatBytes(byteCount) {
  const exponent = Math.min(Math.max(Math.floor(Math.log10(byteCount) / 3), 1), 3);
  return `${formatNumber(byteCount / 1000 ** exponent, exponent > 1 ? 1 : 0)} ${locales[language].units[exponent - 1]}`;
}

function renderChart() {
  const rates = samples.slice(1).map((sample, index) => ({
    age: samples.at(-1).time - sample.time,
    rate: Math.max(sample.byteCount - samples[index].byteCount, 0) / (sample.time - samples[index].time),
  }));
  const maxRate = Math.max(minChartRate, ...rates.map(point => point.rate));
  const points = rates.map(point => `${chartSeconds - point.age},${100 - 92 * point.rate / maxRate}`);
  getElement("chart").setAttribute("points", `${chartSeconds - (rates[0]?.age ?? 0)},101 ${points.join(" ")} ${chartSeconds},101`);
  setText("rate", locales[language].rate.replace("{}", formatBytes(rates.at(-1)?.rate ?? 0)));
}

function render() {
  const strings = locales[language];
  Object.assign(document.documentElement, { lang: language, dir: strings.direction });
  getElement("language").value = language;
  for (const element of document.querySelectorAll("[data-text]")) {
    if (element.textContent !== strings[element.dataset.text]) element.textContent = strings[element.dataset.text];
  }
  for (const element of document.querySelectorAll("[data-label]")) element.ariaLabel = strings[element.dataset.label];
  for (const [id, result] of Object.entries(results)) {
    // U+2068 and U+2069 isolate English details in right-to-left text.
    setText(`${id}-result`, (strings.results[result.error ?? result.notice] ?? "") + (result.detail ? ` \u2068(${result.detail})\u2069` : ""));
    getElement(`${id}-result`).dataset.isGood = !result.error;
  }
  if (!status) return;
  const state = status.error ?? (status.failedStage ? "failing" : status.state === "closed" ? "stopped" : status.state);
  const [title, explanation] = strings.states[state];
  document.body.dataset.state = state;
  document.title = `Pathfrost: ${title}`;
  setText("state", title);
  setText("explanation", strings[status.isUDPBlocked ? "failureUDP" : explanationByStage[status.failedStage]] ?? explanation);
  setText("detail", status.failedStage ? status.message : "");
  setText("link-label", state === "noLink" ? strings.firstLink : strings.newLink);
  setText("received", formatBytes(status.bytesReceived ?? 0));
  setText("sent", formatBytes(status.bytesSent ?? 0));
  setText("relays", formatNumber(status.relayCount ?? 0, 0));
  setText("proxy", status.proxyAddress ?? "");
  renderChart();
}

async function pollStatus() {
  status = await callAPI("GET", "status");
  if (status.error) {
    // Another program may take the port, and must not be asked what to show.
    return render();
  }
  const time = performance.now() / 1000;
  samples = [...samples.filter(sample => time - sample.time <= chartSeconds + 1), { time, byteCount: status.bytesSent + status.bytesReceived }];
  render();
  setTimeout(pollStatus, pollMilliseconds);
}

// bindAction disables a button while action runs, and then shows its result.
function bindAction(id, action, pendingNotice) {
  getElement(id).addEventListener("click", async () => {
    getElement(id).disabled = true;
    results[id] = { notice: pendingNotice };
    render();
    results[id] = await action();
    getElement(id).disabled = false;
    render();
  });
}

function askForConfirmation(question) {
  const dialog = getElement("confirmation");
  setText("question", question);
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise(resolve => dialog.addEventListener("close", () => resolve(dialog.returnValue === "replace"), { once: true }));
}

function setSharing(isShown) {
  getElement("sharing").hidden = !isShown;
  getElement("share").ariaExpanded = isShown;
}

async function loadSavedLinks() {
  const links = await callAPI("GET", "links");
  if (links.error) return;
  getElement("saved").hidden = links.length === 0;
  getElement("saved-links").replaceChildren(...links.map(saved => Object.assign(document.createElement("button"), {
    textContent: saved.name,
    onclick() {
      getElement("link").value = saved.link;
      getElement("use-link").click();
    },
  })));
}

bindAction("use-link", async () => {
  const link = getElement("link").value;
  let result = await callAPI("POST", "link", { link });
  if (result.error?.startsWith("confirm")) {
    if (!await askForConfirmation(locales[language][result.error])) return { notice: "keptLink" };
    result = await callAPI("POST", "link", { link, isConfirmed: true });
  }
  if (result.error) return result;
  getElement("link").value = "";
  setSharing(false);
  setText("report", "");
  results.diagnose = {};
  await loadSavedLinks();
  return { notice: "usedLink" };
});

bindAction("diagnose", async () => {
  setText("report", "");
  const result = await callAPI("POST", "diagnosis");
  if (result.error) return result;
  setText("report", result.report);
  return result.isWorking ? { notice: "diagnosisPassed" } : { error: "diagnosisFailed" };
}, "diagnosing");

bindAction("share", async () => {
  const result = getElement("sharing").hidden ? await callAPI("GET", "share") : {};
  setSharing(Boolean(result.link));
  getElement("shared-link").value = result.link ?? "";
  Object.assign(getElement("code"), { hidden: !result.image, src: `data:image/png;base64,${result.image ?? ""}` });
  return result;
});

bindAction("open-browser", () => callAPI("POST", "browser"));
bindAction("quit", () => callAPI("POST", "quit"));
for (const id of ["keep", "replace"]) getElement(id).addEventListener("click", () => getElement("confirmation").close(id));
getElement("shared-link").addEventListener("focus", event => event.target.select());
getElement("link").addEventListener("keydown", event => {
  if (event.key !== "Enter") return;
  event.preventDefault();
  getElement("use-link").click();
});
getElement("language").addEventListener("change", event => {
  language = event.target.value;
  sessionStorage.setItem("language", language);
  render();
});

pollStatus();
loadSavedLinks();
