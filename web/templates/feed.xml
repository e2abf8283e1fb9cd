<?xml version="1.0" encoding="UTF-8"?>
<feed xmlns="http://www.w3.org/2005/Atom">
  <id>{{ alerts.base_url }}/alerts.atom</id>
  <link rel="self" href="{{ alerts.base_url }}/alerts.atom"/>
  <title>{{ alerts.basin.title }}: flood alerts</title>
  <author><name>{{ alerts.issuer.sender }}</name></author>
  <updated>{{ words::rfc3339(updated_ms) }}</updated>
  {%- for entry in entries %}
  <entry>
    <id>{{ entry.url }}</id>
    <title>{% if alerts.issuer.status != crate::AlertStatus::Actual %}[{{ alerts.issuer.status|fmt("{:?}") }}] {% endif %}{{ entry.title }}</title>
    <updated>{{ words::rfc3339(entry.time_ms) }}</updated>
    <summary>{{ entry.summary }}</summary>
    <link rel="alternate" type="application/cap+xml" href="{{ entry.url }}"/>
    <link rel="related" type="text/html" href="{{ entry.page_url }}"/>
  </entry>
  {%- endfor %}
</feed>
