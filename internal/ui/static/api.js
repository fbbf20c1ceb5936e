const statusTimeout = 10_000;

// Returns the body of a successful response with its headers, and throws the server's error text
// otherwise. A call without a signal of its own fails after statusTimeout.
export async function callApi(path, parameters, options = {}) {
  const form = parameters && { method: "POST", body: new URLSearchParams(parameters) };
  const response = await fetch("api/v1/" + path, { signal: AbortSignal.timeout(statusTimeout), ...form, ...options }).catch((error) => {
    throw new Error(error.name === "AbortError" ? "The request was canceled." : `This node does not answer: ${error.message}`);
  });
  if (response.headers.get("Content-Type") !== "application/json") throw new Error(`${path}: ${response.status} ${await response.text()}`);
  const body = await response.json();
  if (body.status !== "success") throw new Error(body.error);
  return { ...body, headers: response.headers };
}
