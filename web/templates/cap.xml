<?xml version="1.0" encoding="UTF-8"?>
<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2">
  <identifier>{{ self.identifier(alert.reading.epoch) }}</identifier>
  <sender>{{ alerts.issuer.sender }}</sender>
  <sent>{{ words::cap_time(alert.reading.time_ms) }}</sent>
  <status>{{ alerts.issuer.status|fmt("{:?}") }}</status>
  <msgType>{% if alert.replaces.is_some() %}Update{% else %}Alert{% endif %}</msgType>
  <scope>Public</scope>
  {%- if let Some(before) = alert.replaces %}
  <references>{{ alerts.issuer.sender }},{{ self.identifier(before.epoch) }},{{ words::cap_time(before.time_ms) }}
    {%- for it in self.renewals() %} {{ alerts.issuer.sender }},{{ self.identifier(it.epoch) }},{{ words::cap_time(it.time_ms) }}{% endfor -%}
  </references>
  {%- endif %}
  <info>
    <language>en</language>
    <category>Met</category>
    <event>Flood</event>
    {%- if alert.stage.is_some() %}
    <responseType>Monitor</responseType>
    <urgency>Immediate</urgency>
    {%- else %}
    <responseType>AllClear</responseType>
    <urgency>Past</urgency>
    {%- endif %}
    <severity>{{ self.severity()|fmt("{:?}") }}</severity>
    <certainty>Observed</certainty>
    <senderName>{{ alerts.basin.title }}</senderName>
    <headline>{{ self.headline() }}</headline>
    <description>{{ self.description() }}</description>
    {%- if let Some(stage) = alert.stage %}{% if let Some(instruction) = stage.instruction %}
    <instruction>{{ instruction }}</instruction>
    {%- endif %}{% endif %}
    <web>{{ self.page_url() }}</web>
    {%- for (name, value) in self.parameters() %}
    <parameter><valueName>basin:{{ name }}</valueName><value>{{ value }}</value></parameter>
    {%- endfor %}
    <area>
      <areaDesc>{{ place.name }}</areaDesc>
      <geocode><valueName>basin:reach</valueName><value>{{ place.reach }}</value></geocode>
    </area>
  </info>
</alert>
