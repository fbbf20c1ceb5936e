// Returns the body of a successful response, and throws the server's error text otherwise.
export async function callApi(path, parameters) {
  const response = await fetch("api/v1/" + path, parameters && { method: "POST", body: new URLSearchParams(parameters) });
  if (response.headers.get("Content-Type") !== "application/json") throw new Error(`${path}: ${response.status} ${await response.text()}`);
  const body = await response.json();
  if (body.status !== "success") throw new Error(body.error);
  return body;
}
