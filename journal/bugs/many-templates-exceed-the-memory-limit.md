# The templates of one alert had no common limit

- **Found by:** a model's independent test.
- **Showed as:** a rule of 80 KB with 2,000 labels that each print 1 MB took a node of 512 MiB past 1,536 MiB, and again after each start.
- **Cause:** `expandTemplates` bounded each template, and built the whole label set before its size was checked.
- **Fix:** the labels, and the annotations, of an alert share 4 MiB in the order of their names. Later templates are not run. Labels of over 1 MiB fail the step, as before. The parsed templates that an expander keeps are bounded too.
- **Test:** `TestOutputOfAllTemplatesOfAnAlertIsBounded`. The case now peaks at 39 MiB.
- **Cost:** one sort of the names for each expansion, in place of the sort of the result.
