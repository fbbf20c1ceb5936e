# One zoom disabled the mouse

**Found by** a model's independent test, ui/01 and consumers/01.

**Symptom.** Every later click zoomed again.

**Cause.** The plot was destroyed inside its own `mouseup` handler, which then stayed registered.

**Fix.** The zoom runs after the handler. A navigation during a drag also leaves the handler, so a destroyed plot starts no zoom.

**Test.** `TestQueryPageCompletesZoomsAndSharesItsTime` clicks a field afterwards.

**Cost.** None.
