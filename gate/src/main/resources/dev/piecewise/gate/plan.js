// The page of a plan: its verdict, who relies on what, and each check.
const VERDICTS = { pass: "held", fail: "violated", inconclusive: "open" };
const COUNTED = { takes: "messages taken", wakes_for: "reminders", sends: "messages sent", marks: "named branches" };

function coverageOf(piece) {
  const counts = data.results.coverage?.find((each) => each.piece === piece) ?? {};
  return html("div", { class: "coverage" },
    Object.entries(counts).filter(([, count]) => count.of > 0).map(([verb, { reached, of, never }]) =>
      html("div", {},
        html("meter", { value: reached, max: of }), ` ${reached} of ${of} ${COUNTED[verb] ?? verb}`,
        never.length > 0 && html("p", { class: "faint" }, `Never: ${never.join(", ")}`))));
}

function rowOf(check) {
  const others = check.real.slice(1);
  return html("tr", { "data-name": check.name },
    html("td", {}, html("span", { class: `badge ${toneOf([check])}` }, check.result)),
    html("td", {},
      html("b", {}, check.name),
      html("p", { class: "faint" }, check.kind,
        check.refines.length > 0 && ` of ${check.refines.join(" + ")}`,
        others.length > 0 && `; with the real ${others.join(", ")}`,
        check.reliesOn.length > 0 && `; relies on ${check.reliesOn.join(", ")}`)),
    html("td", {},
      check.violation != null && html("p", { class: "bad" }, html("b", {}, check.violation), ` (blames ${check.blames})`),
      check.trace != null && html("code", {}, `./piecewise view ${check.trace}`),
      html("p", {}, check.covered, html("span", { class: "faint" }, ` (${check.seconds.toFixed(1)} s)`))),
    html("td", { class: "faint" }, html("p", {}, `Faults: ${check.faults}`), html("p", {}, `Bounds: ${check.bounds}`)));
}

function sectionOf(title, own) {
  const failedFirst = own.toSorted((one, other) => passed(one) - passed(other));
  return html("section", { id: title },
    html("h2", {}, title, " ", html("span", { class: `badge ${toneOf(own)}` }, tally(own))),
    coverageOf(title),
    own.length > 0 && html("table", {},
      html("tr", {}, ["Result", "Check", "What it covered", "Faults and bounds"].map((each) => html("th", {}, each))),
      failedFirst.map(rowOf)));
}

function assumptions() {
  const lines = [
    ...Object.entries(data.assumed).map(([model, why]) => [html("b", {}, model), ` ${why}`]),
    ...data.claims.filter((claim) => claim.anySize != null)
      .map((claim) => [html("b", {}, "What holds at the sizes checked holds at others: "), claim.anySize]),
  ];
  return lines.length > 0 &&
    html("section", {}, html("h2", {}, "Assumed"), html("ul", {}, lines.map((line) => html("li", {}, line))));
}

const { verdict } = data.results;
document.title = `${verdict}: ${tally(checks)}`;
document.body.append(html("main", {},
  html("h1", {}, html("span", { class: `badge ${VERDICTS[verdict]}` }, verdict), ` ${tally(checks)}`),
  data.claims.map(({ plan, text }) => html("p", {}, "The plan ", html("b", {}, plan), ` claims: ${text}.`)),
  data.claims.length === 0 && html("p", { class: "faint" }, "These checks make up no whole plan."),
  html("figure", {}, drawReliance(),
    html("figcaption", { class: "faint" },
      html("i", { class: "refines" }), "is checked to do no more than",
      html("i", { class: "relies" }), "is checked against, in place of the real neighbour")),
  assumptions(),
  stacked().map((piece) => sectionOf(piece, checksOf(piece))),
  checksOf(undefined).length > 0 && sectionOf("Models alone", checksOf(undefined))));
