import { callApi } from "./api.js";
import { createCode, createFigures, createQueryLink, createSection } from "./dom.js";
import { formatCount, formatPercent } from "./format.js";
import { createTable } from "./table.js";

const maxRowCount = 10_000;

export async function renderCardinality(_, signal) {
  const { data } = await callApi(`status/tsdb?limit=${maxRowCount}`, undefined, { signal });
  const createRanking = (title, rows, columns) => createSection(title, createTable(title, rows, "There are no series.", columns, { limit: maxRowCount }));
  const seriesColumns = { Series: (row) => formatCount(row.value), Share: (row) => formatPercent(row.value / data.headStats.numSeries) };
  const linkBreakdown = (label, grouping) => ({ name }) => createQueryLink(`count by (${grouping}) ({${label}=${JSON.stringify(name)}})`, createCode(name));
  return [
    createSection(null, createFigures({ "Active series": formatCount(data.headStats.numSeries) })),
    createRanking("Series by job", data.seriesCountByJob, { Job: linkBreakdown("job", "__name__"), ...seriesColumns }),
    createRanking("Series by metric", data.seriesCountByMetricName, { Metric: linkBreakdown("__name__", "job"), ...seriesColumns }),
    createRanking("Values by label", data.labelValueCountByLabelName, { Label: (row) => createCode(row.name), Values: (row) => formatCount(row.value) }),
  ];
}
