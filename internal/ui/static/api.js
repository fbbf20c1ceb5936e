const statusTimeout = 10_000;

function describeFailure(error, cause) {
  if (error.name === "AbortError") return new Error("The request was canceled.");
  if (error.name === "TimeoutError") return new Error(`This node does not answer within ${statusTimeout / 1000} s, or is waiting for another that does not.`);
  return new Error(`${cause}: ${error.message}`);
}

// Returns the body of a successful response with its headers, and throws the server's error text
// otherwise. A call without a signal of its own fails after statusTimeout.
export async function callApi(path, parameters, options = {}) {
  const form = parameters && { method: "POST", body: new URLSearchParams(parameters) };
  const response = await fetch("api/v1/" + path, { signal: AbortSignal.timeout(statusTimeout), ...form, ...options }).catch((error) => {
    throw describeFailure(error, "This node does not answer");
  });
  if (response.headers.get("Content-Type") !== "application/json") throw new Error(`${path}: ${response.status} ${await response.text()}`);
  const body = await response.json().catch((error) => {
    throw describeFailure(error, "The answer was cut off, or is too large for the browser; select fewer series or steps");
  });
  if (body.status !== "success") throw new Error(body.error);
  return { ...body, headers: response.headers };
}
