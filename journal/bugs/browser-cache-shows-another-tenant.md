# Back showed another tenant's data

- **Found by:** a model's independent test.
- **Showed as:** After `/?tenant=a` and `/?tenant=b`, Back showed the series of b under the address of a, with a fresh time. If the browser resumed the page instead, the field said b above the data of a. Completion always used `anonymous`, and with a tenant's token its 401 signed the user out.
- **Cause:** GET replies had neither `Cache-Control` nor `Vary`, and their address does not name the tenant. A caching proxy could mix them too. The field was set only when the script ran, and the editor's client sent no header.
- **Fix:** Every route but the static files replies with `Cache-Control: no-store` and `Vary: X-Scope-OrgID`. A resumed page resets the field and reads again. The editor sends the header.
- **Test:** `TestBackShowsTheTenantOfItsAddress`, `TestTenantFieldNamesTheTenantOfThePageAfterBack` and `TestCompletionUsesTheChosenTenant` in test/ui.
- **Cost:** Two more headers in each reply.
