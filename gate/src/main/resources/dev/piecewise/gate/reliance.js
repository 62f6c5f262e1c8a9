// Who relies on which model: each real piece, beside the model that it is shown to refine.
const checks = data.results.checks.map((result) => ({ ...result, ...data.checks[result.name] }));
const pieces = distinct(checks.flatMap((check) => check.real));

/** A check of several pieces is filed under the first. */
const checksOf = (piece) => checks.filter((check) => check.real[0] === piece);
const refinersOf = (model) => checks.filter((check) => check.refines.includes(model));
const modelsOf = (piece) => distinct(checksOf(piece).flatMap((check) => check.refines));

/** What several pieces rely on together says little about one of them. */
function standInsOf(piece) {
  const alone = checksOf(piece).filter((check) => check.real.length === 1);
  return distinct((alone.length > 0 ? alone : checksOf(piece)).flatMap((check) => check.reliesOn));
}

const passed = (check) => ["exhausted", "sampled", "remembered"].includes(check.result);
const toneOf = (some) =>
  some.some((check) => check.result === "violated") ? "violated" : some.every(passed) ? "held" : "open";
const tally = (some) => `${some.filter(passed).length} of ${some.length} checks held`;

/** A piece stands above all that it relies on. Reliance may go round, so a piece is entered once. */
function stacked() {
  const entered = new Set();
  const order = [];
  const enter = (piece) => {
    if (!entered.has(piece)) {
      entered.add(piece);
      standInsOf(piece).flatMap(refinersOf).forEach((check) => enter(check.real[0]));
      order.unshift(piece);
    }
  };
  pieces.forEach(enter);
  return order.filter((piece) => piece != null);
}

function drawReliance() {
  const [WIDTH, HEIGHT, PITCH, LEFT, RIGHT] = [190, 48, 84, 290, 740];
  const rows = stacked().flatMap((piece) =>
    (modelsOf(piece).length ? modelsOf(piece) : [null]).map((model) => ({ piece, model })));
  const y = (row) => 30 + HEIGHT / 2 + PITCH * row;
  const pieceY = (piece) => y(rows.findIndex((row) => row.piece === piece));
  const modelY = (model) => y(rows.findIndex((row) => row.model === model));
  const models = distinct(rows.map((row) => row.model)).filter((model) => model != null);

  const box = (kind, name, x, middle, some, words) =>
    svg("g", { class: `box ${kind} ${toneOf(some)}`, "data-name": name },
      svg("rect", { x, y: middle - HEIGHT / 2, width: WIDTH, height: HEIGHT, rx: 8 }),
      svg("text", { class: "name", x: x + WIDTH / 2, y: middle - 4 }, name),
      svg("text", { class: "tally", x: x + WIDTH / 2, y: middle + 14 }, words));

  const edge = (kind, piece, model, shift) => {
    const [x1, y1] = [LEFT + WIDTH, pieceY(piece) + shift];
    const y2 = modelY(model) - shift;
    return svg("path", { class: `edge ${kind}`, "data-from": piece, "data-to": model, "marker-end": "url(#head)",
      d: `M${x1} ${y1}C${x1 + 120} ${y1} ${RIGHT - 120} ${y2} ${RIGHT} ${y2}` });
  };

  const drawPiece = (piece) => {
    const trusted = standInsOf(piece).filter((model) => !models.includes(model));
    const own = checksOf(piece);
    return [
      modelsOf(piece).map((model) => edge("refines", piece, model, 0)),
      standInsOf(piece).filter((model) => models.includes(model)).map((model) => edge("relies", piece, model, 13)),
      trusted.map((model, index) =>
        svg("text", { class: "trusted", x: LEFT - 14, y: pieceY(piece) + 4 + 16 * (index - (trusted.length - 1) / 2) }, model)),
      svg("a", { href: `#${encodeURIComponent(piece)}` }, box("real", piece, LEFT, pieceY(piece), own, tally(own))),
    ];
  };

  const caption = (x, anchor, text) => svg("text", { class: "caption", x, y: 14, "text-anchor": anchor }, text);
  return svg("svg", { viewBox: `60 0 ${RIGHT + WIDTH - 20} ${y(rows.length - 1) + HEIGHT}`, role: "img",
      "aria-label": "Who relies on which model" },
    arrowhead,
    caption(LEFT - 14, "end", "Taken on trust"),
    caption(LEFT + WIDTH / 2, "middle", "Real code"),
    caption(RIGHT + WIDTH / 2, "middle", "Models"),
    stacked().map(drawPiece),
    models.map((model) => box("model", model, RIGHT, modelY(model), refinersOf(model), tally(refinersOf(model)))));
}
