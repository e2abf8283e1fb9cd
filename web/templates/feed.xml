<?xml version="1.0" encoding="UTF-8"?>
<feed xmlns="http://www.w3.org/2005/Atom">
  <id>{{ alerts.base_url }}/alerts.atom</id>
  <link rel="self" href="{{ alerts.base_url }}/alerts.atom"/>
  <title>{{ alerts.basin.title }}: flood alerts</title>
  <author><name>{{ alerts.issuer.sender }}</name></author>
  <updated>{{ words::rfc3339(updated_ms) }}</updated>
  {%- for message in messages %}
  <entry>
    <id>{{ message.url() }}</id>
    <title>{% if alerts.issuer.status != crate::AlertStatus::Actual %}[{{ alerts.issuer.status|fmt("{:?}") }}] {% endif %}{{ message.headline() }}</title>
    <updated>{{ words::rfc3339(message.alert.reading.time_ms) }}</updated>
    <summary>{{ message.description() }}</summary>
    <link rel="alternate" type="application/cap+xml" href="{{ message.url() }}"/>
    <link rel="related" type="text/html" href="{{ message.page_url() }}"/>
  </entry>
  {%- endfor %}
</feed>
