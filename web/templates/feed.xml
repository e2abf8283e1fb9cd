<?xml version="1.0" encoding="UTF-8"?>
<feed xmlns="http://www.w3.org/2005/Atom">
  <id>{{ feed.id() }}</id>
  <link rel="self" href="{{ feed.site }}/alerts.atom"/>
  <title>{{ title }}: flood alerts</title>
  <author><name>{{ feed.issuer.sender }}</name></author>
  <updated>{{ words::rfc3339(updated_ms) }}</updated>
  {%- for (reach, entry, is_borrowed) in entries %}
  {%- let site = feed.site_of(is_borrowed) %}
  <entry>
    <id>{{ entry.entry_id }}</id>
    <title>{{ entry.labelled_title() }}</title>
    <updated>{{ words::rfc3339(entry.heading.sent_ms) }}</updated>
    <summary>{{ entry.summary }}</summary>
    <link rel="alternate" type="application/cap+xml" href="{{ site }}/alerts/{{ reach }}/{{ entry.heading.name }}"/>
    <link rel="related" type="text/html" href="{{ site }}/reaches/{{ reach }}"/>
  </entry>
  {%- endfor %}
</feed>
